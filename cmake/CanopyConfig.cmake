# find_package(Canopy) gives the Canopy:: targets that docs/outputs.md and docs/hardware.md describe.
# for a port.
include(${CMAKE_CURRENT_LIST_DIR}/CoreDependencies.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/CanopyTargets.cmake)
