canopy_library(neighbourhood canopy_hal hwy::hwy)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp)
target_sources(canopy_neighbourhood PRIVATE ${parts})
