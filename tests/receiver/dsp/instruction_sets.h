// Runs a test on each instruction set that the CPU has.
#pragma once

#include <gtest/gtest.h>
#include <hwy/targets.h>

namespace canopy::synthetic {

class EachInstructionSet : public testing::TestWithParam<std::int64_t> {
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }
};

}  // namespace canopy::synthetic
