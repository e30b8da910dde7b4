#include "toml_text/parse.h"

#include <gmock/gmock.h>

#include "base/types.h"

namespace canopy::toml_text {
namespace {

std::string repeated(const std::string& text, int times) {
  std::string all;
  for (int k = 0; k < times; ++k) all += text;
  return all;
}

TEST(TomlText, RefusesAKeyWithTooManyPartsWhereverItStands) {
  for (const char* part : {"a.", "a . ", R"("=\"#".)", R"(',\'.)"}) {
    const std::string key = repeated(part, 100'000) + "a";
    for (const std::string& line :
         {key + " = 1", "[" + key + "]", "[[" + key + "]]", R"(y = ["""x"""", {)" + key + " = 1}]"}) {
      EXPECT_THAT([&] { parse("x = 1 # it's\n" + line, "f.toml"); },
                  ::testing::ThrowsMessage<InputError>("f.toml:2: a key may have at most 64 dotted parts"))
          << part;
    }
  }
}

TEST(TomlText, TakesAnyNumberOfDotsInStringsCommentsAndLists) {
  const std::string dots(200, '.');
  const toml::table table =
      parse("a = '" + dots + "' # " + dots + "\nb = \"\"\"\n\"" + dots + "\"\"\"\nc = [" +
                repeated("0.5, ", 200) + "]\n" + repeated("d.", 63) + "d = 1.5",
            "f.toml");
  EXPECT_EQ(table.size(), 4);
}

}  // namespace
}  // namespace canopy::toml_text
