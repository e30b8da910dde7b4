# One line for each parser of outside input.
