"""Checks of the published vectors, which share no code with the product."""
