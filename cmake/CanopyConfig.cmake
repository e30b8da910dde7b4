# find_package(Canopy) gives Canopy::client and Canopy::device, and Canopy::dsp, Canopy::frontend and Canopy::store
# for a port.
include(${CMAKE_CURRENT_LIST_DIR}/CoreDependencies.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/CanopyTargets.cmake)
