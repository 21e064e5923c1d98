"""Reads the rows that earlier releases have stored for Dense."""
