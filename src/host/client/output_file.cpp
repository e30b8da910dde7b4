#include "client/output_file.h"

#include <fmt/core.h>

#include <fstream>

#include "client/json.h"
#include "os/descriptor.h"
#include "os/file.h"

namespace canopy::client {

void read_outputs(const std::filesystem::path& file, const std::function<void(const hal::Output&)>& visit) {
  read_output_lines(file, [&](const hal::Output& output, std::string_view /*text*/) { visit(output); });
}

void read_output_lines(const std::filesystem::path& file,
                       const std::function<void(const hal::Output&, std::string_view)>& visit) {
  std::ifstream in(file, std::ios::binary);
  if (!in) os::fail("cannot read " + file.string());
  std::vector<char> buffer(kMaxLineBytes + 1);
  std::size_t number = 1;
  for (; in.getline(buffer.data(), std::ssize(buffer)); ++number) {
    const std::string_view text(buffer.data(), in.gcount() - (in.eof() ? 0 : 1));
    if (text.find_first_not_of(" \t\r") == std::string_view::npos) continue;
    Line line;
    try {
      line = parse_json(os::without_byte_order_mark(text));
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}:{}: {}{}", file.string(), number,
                                   in.eof() ? "the file is cut off: " : "", error.what()));
    }
    visit(line.output, os::without_byte_order_mark(text));
  }
  if (in.bad()) os::fail("cannot read " + file.string());
  if (!in.eof()) {
    throw InputError(fmt::format("{}:{}: the line is over {} bytes", file.string(), number, kMaxLineBytes));
  }
}

}  // namespace canopy::client
