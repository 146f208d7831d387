"""Tests that state the right behaviour where Keyfall still lacks it. The README lists the bugs."""
