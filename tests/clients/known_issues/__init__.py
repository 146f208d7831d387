"""Tests that state the right behaviour where Keyfall lacks it. See the README."""
