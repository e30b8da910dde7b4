canopy_library(base Eigen3::Eigen fmt::fmt)
