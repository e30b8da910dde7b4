// Runs a program to its end, as a user would.
#pragma once

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <vector>

#include "support/scratch.h"

namespace canopy::testing {

struct Outcome {
  int status = 0;  // 128 plus the signal, if one ended it
  std::string out;
  std::string err;
};

// The first word is looked up on the PATH. No shell sees the words.
inline Outcome run_program(std::vector<std::string> words) {
  const Scratch scratch;
  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, (scratch / "out").c_str(), O_WRONLY | O_CREAT,
                                   0600);
  posix_spawn_file_actions_addopen(&files, STDERR_FILENO, (scratch / "err").c_str(), O_WRONLY | O_CREAT,
                                   0600);
  pid_t child = 0;
  const int error = posix_spawnp(&child, argv[0], &files, nullptr, argv.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  int status = 0;
  if (error != 0 || waitpid(child, &status, 0) != child) throw std::runtime_error("cannot run " + words[0]);
  return {WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status), read_text(scratch / "out"),
          read_text(scratch / "err")};
}

// The test's target must depend on `canopy`. `./test safeguards` gets the copy that has the switch.
inline Outcome run_canopy(std::vector<std::string> words) {
  const bool is_switched = std::getenv("CANOPY_WITHOUT") != nullptr;
  words.insert(words.begin(),
               is_switched ? CANOPY_BIN_DIR "/../switchable/canopy" : CANOPY_BIN_DIR "/canopy");
  return run_program(std::move(words));
}

}  // namespace canopy::testing
