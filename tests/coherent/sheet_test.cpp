#include <gtest/gtest.h>

#include "crowd.h"

namespace canopy::coherent {
namespace {

TEST(Sheet, KeepsTheStrongestRowsInUnderAHundredBytes) {
  std::vector<Series> own = Crowd(1).device();
  own[1].level = own[4].level = 0.05F;
  const Bytes bytes = encode_sheet(make_sheet(own, 1.5));
  EXPECT_LT(bytes.size(), 100);
  const Sheet sheet = decode_sheet(bytes).value_or(Sheet{});
  std::vector<int> prns;
  for (const Row& row : sheet.rows) prns.push_back(row.prn);
  EXPECT_EQ(prns, (std::vector{2, 9, 12, 23, 28, 32}));
  EXPECT_NEAR(sheet.sigma_hz, 1.5, 0.03);
}

TEST(Sheet, RoundingKeepsTheNoiseAndStatesItsLoss) {
  Crowd crowd(2);
  double power = 0;
  double likeness = 0;
  double count = 0;
  for (int i = 0; i < 200; ++i) {
    const std::vector<Series> own = crowd.device({.level = 1, .power = 0});
    const Row row = Crowd::sent(own).rows.at(0);
    power += row.prompts.abs2().sum();
    likeness += (row.prompts.conjugate() * make_sheet(own, 1).rows[0].prompts).sum().real();
    count += kBits;
    EXPECT_NEAR(row.level, 0.88, 0.01);
  }
  EXPECT_NEAR(power / count, 1, 0.03);
  EXPECT_NEAR(square(likeness / count), 0.88, 0.06);
}

TEST(Sheet, LostBitsDoNotLookLikeACarrier) {
  constexpr int kLost = 20;
  Crowd crowd(4);
  double power = 0;
  for (int i = 0; i < 50; ++i) {
    std::vector<Series> own = crowd.device();
    for (Block& block : std::span(own[0].blocks).first(kLost)) block = {block.bit, 0, {}};
    power += std::norm(Crowd::sent(own).rows.at(0).prompts.head<kLost>().sum()) / (50 * kLost);
  }
  EXPECT_LT(power, 0.5);
}

TEST(Sheet, RefusesMalformedPayloads) {
  const Bytes good = encode_sheet(make_sheet(Crowd(3).device(), 1));
  const auto changed = [&](std::size_t at, std::uint8_t value) {
    Bytes bytes = good;
    bytes[at] = value;
    return decode_sheet(bytes);
  };
  EXPECT_FALSE(decode_sheet({}));
  EXPECT_FALSE(decode_sheet(ByteView(good).first(good.size() - 1)));
  EXPECT_FALSE(changed(0, 2));
  EXPECT_FALSE(changed(2, 0));
  EXPECT_FALSE(changed(2, 33));
  EXPECT_FALSE(changed(2, 5));  // the next row's satellite
}

TEST(Tuner, LearnsARampThatTheReferenceLags) {
  Tuner tuner;
  Offset offset;
  for (Epoch epoch = 100; epoch < 130; ++epoch) {
    const double true_hz = 900 + 2.5 * static_cast<double>(epoch);
    offset = tuner.begin(epoch, true_hz - 2.5);
    tuner.correct({2.5 - offset.hz, 0.3});
  }
  EXPECT_NEAR(offset.hz, 2.5, 0.1);
  EXPECT_LT(offset.sigma_hz, 1.3);
}

TEST(Tuner, StartsAfreshAfterAJumpOrAGap) {
  for (const auto& [epoch, reference_hz] : {std::pair{101, 700.0}, {110, 0.0}, {90, 0.0}}) {
    Tuner tuner;
    tuner.begin(100, 0);
    tuner.correct({3, 0.3});
    const Offset offset = tuner.begin(epoch, reference_hz);
    EXPECT_EQ(offset.hz, 0);
    EXPECT_GT(offset.sigma_hz, 2);
  }
}

}  // namespace
}  // namespace canopy::coherent
