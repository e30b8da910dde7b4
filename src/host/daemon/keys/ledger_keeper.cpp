#include "daemon/keys/ledger_keeper.h"

#include "os/file.h"

namespace canopy::daemon {
namespace {

bool is_of_network(const link::Seal& seal, std::span<const Authority> authorities) {
  const auto is_named = [&](const link::PublicKey& key) { return seal.names(key); };
  return std::ranges::any_of(authorities, [&](const Authority& authority) {
    return is_named(authority.key) || std::ranges::any_of(authority.after, is_named);
  });
}

}  // namespace

std::string LedgerKeeper::read(const DeviceKeys& own) {
  keys_ = own.keys;
  std::vector<Authority> authorities = own.authorities;
  if (const std::optional<Summary>& last = keeper_.record().last) authorities.push_back(last->signer);
  std::string damage;
  for (const std::filesystem::path& file : files_) {
    try {
      const link::HeldLedger copy = os::has_content(file) ? read_ledger(file, keys_) : link::HeldLedger{};
      if (!copy.ledger || !is_of_network(copy.ledger->seal(), authorities)) continue;
      // Both copies may be of keys that have been replaced since. The later key then decides.
      const link::Ledger& later = held_.ledger && held_.ledger->seal().mark() > copy.ledger->seal().mark()
                                      ? *held_.ledger
                                      : *copy.ledger;
      const link::PublicKey& obeyed = authorities.back().key;
      const bool is_obeyed =
          copy.ledger->seal().names(obeyed) || (held_.ledger && held_.ledger->seal().names(obeyed));
      const link::PublicKey signer = is_obeyed ? obeyed : later.seal().signers.back();
      if (!consider(copy, signer)) learn(*copy.ledger, held_.ledger.get());
    } catch (const InputError& error) {
      damage = error.what();
    }
  }
  stored_ = held_.ledger;
  if (held_.ledger || damage.empty()) return {};
  return damage + ". Check that the ledger is the latest, delete that copy, and restart the daemon";
}

bool LedgerKeeper::consider(const link::HeldLedger& offer) {
  const std::optional<Summary>& last = keeper_.record().last;
  return offer.ledger && last && consider(offer, last->signer.key);
}

bool LedgerKeeper::consider(const link::HeldLedger& offer, const link::PublicKey& obeyed) {
  const link::Ledger& offered = *offer.ledger;
  const link::Ledger* const own = held_.ledger.get();
  if (!offered.seal().names(obeyed)) return false;
  if (own != nullptr && own->seal().digest == offered.seal().digest) {
    if (held_.key || !offer.key) return false;
  } else if (own != nullptr && own->seal().names(obeyed)) {
    // Of two with the same entries in another order, all devices choose alike.
    if (own->includes(offered) && own->seal().mark() > offered.seal().mark()) return false;
    if (!offered.includes(*own)) {
      const bool was_split = is_split();
      refused_ = offer.ledger;
      return learn(offered, own) || !was_split;
    }
  } else if (own != nullptr) {
    learn(*own, &offered);
    refused_.reset();
  }
  held_ = offer;
  link::merge_cuts(keeper_.record().cuts, offered.cuts());
  const auto text = std::make_shared<const std::string>(ledger_text(held_, keys_));
  for (const std::filesystem::path& file : files_) keeper_.keep_beside(file, text);
  return true;
}

bool LedgerKeeper::learn(const link::Ledger& ledger, const link::Ledger* except) {
  ListRecord& record = keeper_.record();
  const bool has_cuts = link::merge_cuts(record.cuts, ledger.cuts());
  const Ids ids = except != nullptr ? without(ledger.revoked(), except->revoked()) : ledger.revoked();
  return record.obey({.issuer = record.last ? record.last->signer.key : link::PublicKey{}, .revoked = ids}) ||
         has_cuts;
}

bool LedgerKeeper::guard_against_full_disk() {
  if (stored_ == held_.ledger || keeper_.is_due(files_[0]) || keeper_.is_due(files_[1])) return false;
  const std::shared_ptr<const link::Ledger> before = std::exchange(stored_, held_.ledger);
  return keeper_.has_failed(files_[0]) && keeper_.has_failed(files_[1]) && learn(*stored_, before.get());
}

Ids LedgerKeeper::lacking(Ids ids) const {
  return held_.ledger ? without(ids, held_.ledger->revoked()) : ids;
}

bool LedgerKeeper::is_split() const { return refused_ && !held_.ledger->includes(*refused_); }

}  // namespace canopy::daemon
