#include "gnss/codes.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "support/data.h"
#include "support/refusal.h"
#include "support/scratch.h"

namespace canopy::gnss {
namespace {

using ::testing::HasSubstr;

std::string octal(const Code& code, int first, int chips) {
  unsigned value = 0;
  for (int chip = first; chip < first + chips; ++chip) value = 2 * value + (code.bit(chip) ? 1 : 0);
  return fmt::format("{:08o}", value);
}

GalileoTable made_table() {
  GalileoTable table;
  for (int prn = 1; prn <= 50; ++prn) {
    table.data.emplace_back(4092, [&](int chip) { return chip * chip / prn % 2 == 1; });
    table.pilot.emplace_back(4092, [&](int chip) { return chip / prn % 3 == 1; });
  }
  return table;
}

TEST(Codes, StartAsTheStandardsSay) {
  const CodeBook book;
  EXPECT_EQ(octal(book.primary({System::kGps, 1}, Component::kData), 0, 10), "00001440");
  EXPECT_EQ(octal(book.primary({System::kBeidou, 1}, Component::kData), 0, 24), "53773116");
  EXPECT_EQ(book.primary({System::kGps, 1}, Component::kPilot).size(), 0);
  EXPECT_EQ(octal(CodeBook(made_table()).secondary({System::kGalileo, 3}), 0, 25), "34012662");
}

TEST(Codes, GalileoNeedsATable) {
  EXPECT_EQ(CodeBook().systems(), (SystemSet{System::kGps, System::kBeidou}));
  EXPECT_THROW(CodeBook().primary({System::kGalileo, 1}, Component::kPilot), std::invalid_argument);
  EXPECT_FALSE(CodeBook().has({System::kBeidou, 64}));
  EXPECT_EQ(CodeBook(made_table()).systems(), SystemSet::all());
}

TEST(GalileoTable, ReadsWhatItWrites) {
  EXPECT_EQ(parse_galileo_codes(to_text(made_table()), "table"), made_table());
}

TEST(GalileoTable, RefusalsNameTheCause) {
  const std::string good = to_text(made_table());
  const auto refusal = [](const std::string& text) {
    return testing::refusal([&] { parse_galileo_codes(text, "table"); });
  };
  EXPECT_THAT(refusal(""), HasSubstr("1 lacks one"));
  EXPECT_THAT(refusal(good.substr(0, 3000)), HasSubstr("table:4: a code is 1023 hexadecimal digits"));
  EXPECT_THAT(refusal(good + good), HasSubstr("E1B 1 is given twice"));
  EXPECT_THAT(refusal("E1C 51 00"), HasSubstr("outside 1 to 50"));
  EXPECT_THAT(refusal("CS25 0 1234567"), HasSubstr("not the standard's 380AD90"));
  EXPECT_THAT(refusal("seed = 1"), HasSubstr("table:1: expected E1B"));
}

using PublishedCodes = testing::NeedsOutsideData;

TEST_F(PublishedCodes, BeidouMatchesAtBothEnds) {
  std::string text = testing::read_text(testing::outside_data("codes/beidou_b1c.csv"));
  std::ranges::replace(text, ',', ' ');
  std::istringstream rows(text.substr(text.find('\n')));
  std::string part;
  std::string first;
  std::string last;
  int count = 0;
  for (int prn = 0, skip = 0, chips = 0;
       rows >> part >> prn >> skip >> chips >> skip >> skip >> first >> last; ++count) {
    const SatelliteId id{System::kBeidou, prn};
    const Code code = part == "secondary"
                          ? CodeBook().secondary(id)
                          : CodeBook().primary(id, part == "data" ? Component::kData : Component::kPilot);
    ASSERT_EQ(code.size(), chips);
    EXPECT_EQ(octal(code, 0, 24), first) << part << prn;
    EXPECT_EQ(octal(code, chips - 24, 24), last) << part << prn;
  }
  EXPECT_EQ(count, 3 * 63);
}

TEST_F(PublishedCodes, GalileoOpens) {
  const CodeBook book = read_galileo_codes(testing::outside_data("codes/galileo_e1.txt"));
  EXPECT_EQ(octal(book.primary({System::kGalileo, 1}, Component::kData), 0, 24),
            fmt::format("{:o}", 0xF5D710));
}

}  // namespace
}  // namespace canopy::gnss
