#include "neighbourhood/normals.h"

#include <Eigen/Cholesky>

namespace canopy::neighbourhood {

Normals::Normals(int size)
    : matrix_(Eigen::MatrixXd::Zero(size, size)), right_(Eigen::VectorXd::Zero(size)) {}

void Normals::add_difference(int from, int to, const Vec2& gradient, double residual, double weight) {
  const Vec2 weighted = weight * gradient;
  const Mat2 outer = weighted * gradient.transpose();
  if (from >= 0) {
    matrix_.block<2, 2>(from, from) += outer;
    right_.segment<2>(from) -= weighted * residual;
  }
  if (to >= 0) {
    matrix_.block<2, 2>(to, to) += outer;
    right_.segment<2>(to) += weighted * residual;
  }
  if (from >= 0 && to >= 0) matrix_.block<2, 2>(std::max(from, to), std::min(from, to)) -= outer;
}

void Normals::add_constraint(const Eigen::VectorXd& direction, double weight) {
  matrix_.selfadjointView<Eigen::Lower>().rankUpdate(direction, weight);
}

bool Normals::factor() {
  return Eigen::LLT<Eigen::Ref<Eigen::MatrixXd>>(matrix_).info() == Eigen::Success &&
         matrix_.diagonal().allFinite();
}

Eigen::VectorXd Normals::solve(const Eigen::VectorXd& right) const {
  const auto lower = matrix_.triangularView<Eigen::Lower>();
  return lower.transpose().solve(lower.solve(right));
}

Eigen::VectorXd Normals::variances() const {
  const Eigen::Index size = right_.size();
  return matrix_.triangularView<Eigen::Lower>()
      .solve(Eigen::MatrixXd::Identity(size, size))
      .colwise()
      .squaredNorm();
}

}  // namespace canopy::neighbourhood
