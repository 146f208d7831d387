"""Tests that state the right behaviour where Keyfall lacks it. See docs/known-issues.md."""
