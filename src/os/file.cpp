#include "os/file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "os/descriptor.h"

namespace canopy::os {

std::string read_file(const std::filesystem::path& file, std::size_t max_bytes) {
  const Descriptor in(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!in) fail("cannot read " + file.string());
  std::string content;
  std::array<char, 16384> chunk;
  while (content.size() <= max_bytes) {
    const ssize_t count = ::read(in.get(), chunk.data(), chunk.size());
    if (count < 0) fail("cannot read " + file.string());
    if (count == 0) return content;
    content.append(chunk.data(), count);
  }
  throw InputError(fmt::format("{} is longer than the limit of {} bytes", file.string(), max_bytes));
}

void write_file(const std::filesystem::path& file, ByteView bytes) {
  std::ofstream out(file, std::ios::binary);
  out.write(reinterpret_cast<const char*>(bytes.data()), static_cast<std::streamsize>(bytes.size()));
  out.close();
  if (!out) fail("cannot write " + file.string());
}

}  // namespace canopy::os
