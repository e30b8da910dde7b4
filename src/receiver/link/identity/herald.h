// Passes the notices of this device's member list to its neighbours, and takes in theirs. A notice from a
// later list is answered with a question: which notices name this device's neighbours? A network that has
// revoked no one and replaced no operator's key has no notices, and pays nothing for them.
#pragma once

#include <deque>
#include <random>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "link/bulk.h"
#include "link/guest_turns.h"
#include "link/identity/notice.h"

namespace canopy::link {

class Herald {
 public:
  Herald(Endpoint& endpoint, Bulk& bulk, const Keyring& keyring)
      : end_(endpoint), bulk_(bulk), random_(endpoint.session) {
    set_keyring(keyring);
  }

  void set_keyring(const Keyring& keyring);
  void hear_bulk(ByteView datagram, const LinkTime& now);
  // Call with every other datagram, whose sender may be a newcomer with an old list.
  void note_sender(ByteView datagram, const LinkTime& now);
  void set_guests(std::span<const DeviceId> guests) { guests_.set_guests(guests); }
  // Call at every step. A guest only asks.
  void tell(const LinkTime& now);
  // The genuine ones that have come since the last call.
  std::vector<Notice> take_notices() { return std::exchange(heard_, {}); }
  // Whether a neighbour has shown a later list that revokes someone.
  bool is_list_behind() const { return is_list_behind_; }
  // Bytes a second, both directions together.
  int load() const;

 private:
  // To a neighbour, or to the group in which devices find each other.
  struct Owed {
    DeviceId to = 0;
    std::size_t notice = 0;
    bool is_answer = false;
    friend bool operator==(const Owed&, const Owed&) = default;
  };

  struct Sender {
    std::uint32_t session = 0;
    LocalNs heard_at = kLongAgo;
    bool is_new = true;  // it has yet to be decided whether this device tells it at once
  };

  bool charge_arrival(std::size_t datagram_bytes, const LinkTime& now);
  void hear_notice(Telling telling, std::size_t datagram_bytes, const LinkTime& now);
  void hear_question(const Question& question);
  bool is_heard(DeviceId id, const LinkTime& now) const;
  void ask(const LinkTime& now);
  std::vector<DeviceId> unasked();
  // The device itself if it is listed, or else the group that it may be in.
  std::optional<DeviceId> way_to(DeviceId id);
  std::size_t draw(std::size_t issuer);
  int notice_bytes() const;
  double period_s() const;
  int tellers() const;
  bool send(const Owed& owed, const LinkTime& now);
  void tell_in_turn(const LinkTime& now);
  void tell_group(const LinkTime& now);
  void tell_guest(const LinkTime& now);

  Endpoint& end_;
  Bulk& bulk_;
  std::mt19937 random_;
  std::shared_ptr<const Notices> notices_;  // null if there are none
  std::uint32_t revision_ = 0;
  bool is_list_behind_ = false;
  std::vector<DeviceId> signers_;  // of bulletins and all-clears
  std::size_t notice_bytes_ = 0;   // of the longest that it has or has heard
  std::optional<LocalNs> began_;   // to tell these notices
  std::unordered_map<DeviceId, Sender> senders_;
  std::deque<Owed> owed_;
  TokenBucket owed_turns_;
  std::optional<LocalNs> turn_began_;
  std::size_t turn_ = 0;
  std::size_t heard_turn_ = 0;
  std::optional<LocalNs> group_turn_began_;
  double group_wait_share_ = 1;
  GuestTurns guests_{end_.session};
  LocalNs guest_turn_began_ = kLongAgo;
  // Without their ids, and with the revision of each teller.
  std::deque<std::pair<Question, std::uint32_t>> questions_;
  std::unordered_set<DeviceId> asked_;  // since it heard of the revision below
  std::uint32_t asked_revision_ = 0;
  std::size_t next_asked_ = 0;
  std::size_t next_signer_ = 0;
  LocalNs looked_at_ = kLongAgo;  // for new neighbours to ask about
  std::vector<Notice> heard_;
  ByteMeter<16> arrivals_;  // that were charged
};

}  // namespace canopy::link
