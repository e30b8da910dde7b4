#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <random>

#include "base/flat_map.h"
#include "base/statistics.h"

namespace canopy {
namespace {

TEST(SelectRank, PartsEveryListAsSortingDoes) {
  std::mt19937 random(1);
  for (std::size_t size = 1; size <= 40; ++size) {
    for (const unsigned kinds : {1U, 3U, 1000U}) {
      std::vector<unsigned> values(size);
      for (unsigned& value : values) value = random() % kinds;
      std::vector<unsigned> sorted = values;
      std::ranges::sort(sorted);
      for (std::size_t rank = 0; rank < size; ++rank) {
        std::vector<unsigned> parted = values;
        select_rank(std::span(parted), rank);
        std::ranges::sort(std::span(parted).first(rank));
        std::ranges::sort(std::span(parted).subspan(rank + 1));
        ASSERT_EQ(parted, sorted) << rank;
      }
    }
  }
}

TEST(SelectRank, EndsAndKeepsItsValuesIfSomeAreNotNumbers) {
  for (std::size_t rank = 0; rank < 6; ++rank) {
    std::vector<double> values{NAN, 3, NAN, 1, 2, NAN};
    select_rank(std::span(values), rank);
    EXPECT_EQ(std::erase_if(values, [](double value) { return std::isnan(value); }), 3U);
    std::ranges::sort(values);
    EXPECT_EQ(values, (std::vector<double>{1, 2, 3}));
  }
}

TEST(FlatMap, HoldsWhatATreeDoes) {
  std::mt19937 random(1);
  FlatMap<unsigned, int> flat;
  std::map<unsigned, int> tree;
  const auto is_old = [](const auto& entry) { return entry.second > 2; };
  for (int step = 1; step <= 500; ++step) {
    const unsigned key = random() % 50;
    ASSERT_EQ(flat.contains(key), tree.contains(key));
    ASSERT_EQ(++flat[key], ++tree[key]);
    ASSERT_EQ(flat.try_emplace(key + 1, -1).second, tree.try_emplace(key + 1, -1).second);
    if (step % 40 == 0) {
      ASSERT_EQ(erase_if(flat, is_old), std::erase_if(tree, is_old));
    }
  }
  using Entries = std::vector<std::pair<unsigned, int>>;
  EXPECT_EQ(Entries(flat.begin(), flat.end()), Entries(tree.begin(), tree.end()));
}

}  // namespace
}  // namespace canopy
