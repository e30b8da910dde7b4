// What `canopyd --surveyed` adds to a solo device: it signs statements of the ionosphere into a file.
#pragma once

#include <atomic>
#include <future>

#include "daemon/keys/key_end.h"
#include "daemon/keys/key_file.h"
#include "daemon/options.h"
#include "surveyed/signer.h"

namespace canopy::daemon {

// Outputs pass straight through, and without --surveyed it does nothing else. A disk may stall, so another
// thread reads the key and writes the file.
class AllClearWriter final : public hal::OutputSink {
 public:
  using Navigation = std::shared_ptr<const gnss::NavigationData>;

  // Throws InputError if the key may not sign all-clears, or the file is of another kind.
  AllClearWriter(const Options& options, std::function<Navigation()> navigation, hal::OutputSink& sink);

  void emit(const hal::Output& output, LocalNs due) override;
  void keep_alignment(Epoch epoch, ByteView alignment) override { sink_.keep_alignment(epoch, alignment); }

  // How many statements it has written that devices can use. Nothing without --surveyed.
  std::optional<std::uint64_t> statements() const {
    return options_.surveyed ? std::optional(statements_.load()) : std::nullopt;
  }
  // Whether the key or the member list cannot be used, so that it signs with the key that it had.
  bool is_list_old() const { return is_list_old_; }

 private:
  std::filesystem::path list_file() const;
  std::optional<std::string> why_outdated(const link::Membership& list) const;
  void remember(const link::Membership& list);
  void read_key(const std::filesystem::path& members);
  void note_old_list(const InputError& error);
  void keep_list();
  void renew_key();
  void write(const hal::Output& output, const gnss::NavigationData& navigation);
  void report(const std::string& state, const std::string& detail = {});

  const Options& options_;
  std::function<Navigation()> navigation_;
  hal::OutputSink& sink_;
  std::filesystem::path kept_list_;
  std::pair<link::PublicKey, std::uint32_t> kept_{};  // its issuer and revision
  link::SigningKey key_;                              // without identities until a list has been read
  std::optional<KeyEnd> key_end_;
  Epoch key_read_in_ = 0;
  std::uint32_t revision_ = 0;
  link::PublicKey issuer_{};  // of that revision
  std::vector<link::Generation> generations_;
  std::optional<Authority> signer_;   // of that revision, by the key file
  std::vector<link::Term> replaced_;  // the keys that it knows, if the key file has none of its generations'
  std::atomic<bool> is_list_old_ = false;
  std::atomic<std::uint64_t> statements_ = 0;
  std::string reported_;
  std::future<void> writing_;  // last, since its thread uses the members above
};

}  // namespace canopy::daemon
