"""A black-box check of the promises P1 to P8. It shares no code with the product."""
