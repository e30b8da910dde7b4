// Floyd and Warshall's shortest paths, with vector instructions chosen at run time.
#pragma once

#include "base/types.h"

namespace canopy::relative_nav {

inline constexpr int kPathLanes = 16;

// Replaces the length between each two nodes with that of the shortest path. The matrix is symmetric. It has
// a column for each node, and spare rows up to a multiple of kPathLanes.
void shorten_to_paths(Eigen::MatrixXf& lengths);

}  // namespace canopy::relative_nav
