// The loop of `canopy keys enrol`, which an operator's own service keeps running behind a pipe.
#pragma once

#include <filesystem>
#include <functional>

namespace canopy::cli {

// Answers each line of standard input with one line, in order, until the input ends. Throws InputError if the
// folder is unusable at the start, or a grant cannot be stored.
void serve_enrolments(const std::filesystem::path& folder, std::size_t per_account,
                      const std::function<std::uint32_t()>& now_second);

}  // namespace canopy::cli
