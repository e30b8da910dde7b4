// What the pilots have shown of the time over many epochs: where they may be, and whether they are there now.
#pragma once

#include "timing/pilot_sync.h"
#include "timing/time_belief.h"
#include "timing/time_poll.h"

namespace canopy::device {

class PilotLock {
 public:
  enum class Event : std::uint8_t {
    kNone,
    kLost,
    kShownInPeriod,  // at the clock's time, or a whole number of Galileo's periods from it
    kShown,
  };

  // Whether any pilots show at the clock's time, and whether some do that pin it.
  bool is_locked() const;
  bool is_pinned() const;
  // Whether they may, by too little evidence so far.
  bool is_promising() const;
  // Whether one device's vote alone shows them.
  static bool shows(const TimeVote& vote);
  // Pilots that stay away are searched for only now and then.
  bool is_search_due() const;

  // Tests the clock's time with one epoch's votes.
  Event test(const TimeVote& own, PeerVotes peers);

  struct Proposal {
    TimeProposal proposal{};
    bool is_certain = false;
    double sigmas = 0;  // that the test can expect there in each epoch
  };
  // Takes in one epoch's search, which is empty if there was none. The other two are priors.
  Proposal propose(const PilotEvidence& search, const TimeRange& likely, std::complex<double> bit_edge);
  // The clock has been set to a certain proposal.
  void pin(double sigmas);
  void unlock() { tests_ = {}; }

  // The time may have stepped. A lock outlasts that, but only new evidence can show the time again.
  void question();
  void forget_search();
  void renew_search() { searched_epochs_ = 0; }
  void shift(std::int64_t ms);

 private:
  // Page's sequential test of whether one system's pilots show.
  struct Test {
    double score = 0;
    double fresh_score = 0;  // since the time was last in question
    double recent_sigmas = 0;
    bool locked = false;
    void update(double sigmas);
  };

  std::array<Test, gnss::kSystems.size()> tests_;
  PilotEvidence evidence_;
  int searched_epochs_ = 0;
};

}  // namespace canopy::device
