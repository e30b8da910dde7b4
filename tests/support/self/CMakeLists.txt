canopy_test(support fmt::fmt)
