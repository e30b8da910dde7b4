// A guest's end of the link. A guest sends no beacon, greeting or message. It lists its neighbours and joins
// their groups as a receiver does, and asks its hosts in turn for a pass, which gives it the time and leave
// to range. Where it hears no multicast it also asks them for their messages.
#pragma once

#include <map>
#include <random>

#include "link/endpoint.h"

namespace canopy::link {

// What a host's pass shows: GPS time less this guest's oscillator's reading lies between these.
struct HostTime {
  DeviceId from = 0;
  LocalNs asked_at = 0;
  std::int64_t least_ns = 0;
  std::int64_t most_ns = 0;
};

class GuestLink {
 public:
  GuestLink(Endpoint& endpoint, std::uint64_t seed) : end_(endpoint), random_(seed) {}

  // Any authentic datagram, before its stamp is judged: only a pass can put a wrong clock right.
  void hear(const Opened& opened, LocalNs now);
  // Whether it has asked this neighbour for messages by unicast.
  bool expects_messages(DeviceId from) const;

  struct Link {
    int capacity = 0;  // in bytes a second
    std::size_t most_hosts = 0;
    bool multicasting = false;
  };
  // Sends the requests that are due. Call at every step.
  void ask(const Link& link, const LinkTime& now);
  // To set aside for requests and passes, in bytes a second.
  int load() const;
  // The hosts whose messages it asks for by unicast, at most.
  std::size_t places() const { return places_; }

  void want_predictions(bool is_so) { wants_predictions_ = is_so; }
  // It asks these for leave to range once a second.
  void favour(std::vector<DeviceId> hosts) { favourites_ = std::move(hosts); }
  // Those whose passes it holds, sorted by id.
  std::vector<DeviceId> hosts(LocalNs now) const;
  // Those whose passes allow an exchange now. One that is made must be noted.
  std::vector<DeviceId> ranging_hosts(LocalNs now) const;
  void note_ranging(DeviceId id, LocalNs now);
  std::vector<HostTime> take_times() { return std::exchange(times_, {}); }

 private:
  struct Host {
    bool awaits_card = false;  // its last request could not be sealed
    bool is_chosen = false;
    bool has_time = false;     // by its last datagram
    bool is_thronged = false;  // by its last message
    LocalNs heard_at = kLongAgo;

    std::optional<GuestRequest> request;  // that has had no answer
    int unanswered = 0;
    LocalNs asked_at = kLongAgo;
    LocalNs due_at = kLongAgo;
    std::optional<LocalNs> wait_ns;     // by its last pass
    LocalNs messages_until = kLongAgo;  // it may send them for so long

    int rangings = 0;  // of its pass
    LocalNs pass_until = kLongAgo;
    LocalNs range_at = kLongAgo;
    int own_rangings = 0;  // a second, as its multicasts stated when the pass came

    bool may_be_asked_early(LocalNs now) const;
  };

  void choose_hosts(const Link& link, LocalNs now);
  double requests_per_second() const;
  // It differs from guest to guest, so that those that come together do not all ask one host first.
  std::uint32_t order_of(DeviceId id) const { return ring_position(id ^ ring_position(end_.self)); }
  int wished_rangings(DeviceId id, LocalNs now) const;
  bool may_range(DeviceId id, const Host& host, LocalNs now) const;
  void send(DeviceId to, Host& host, const GuestRequest& request, const LinkTime& now);

  Endpoint& end_;
  std::mt19937_64 random_;
  std::map<DeviceId, Host> hosts_;
  std::vector<HostTime> times_;
  std::vector<DeviceId> favourites_;
  TokenBucket requests_;
  TokenBucket early_requests_;  // each takes one of the above too
  double phase_ = 0;            // the share of a request that it starts with
  LocalNs chosen_at_ = kLongAgo;
  std::size_t places_ = 0;
  bool wants_messages_ = false;
  bool wants_predictions_ = false;
  double pace_ = 0;  // requests a second. It rises while they bring the time, and falls while they do not
};

}  // namespace canopy::link
