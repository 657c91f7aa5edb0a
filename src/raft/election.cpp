// The parts of Node that elect a leader: timers, pre-votes and votes.
#include <algorithm>
#include <utility>

#include <absl/algorithm/container.h>

#include "base/planted_bug.h"
#include "protocol/group_placement.h"
#include "raft/node.h"

namespace tetherfs::raft {

namespace {

// After a leader is lost, the other voters campaign this far apart, in membership order.
constexpr std::uint32_t kCampaignSpacingTicks = 2;
// The range of the retry delay doubles with each attempt, this many times at most.
constexpr std::uint32_t kMaxRetryDoublings = 3;

std::uint32_t count_preceding_voters(const proto::Membership& membership, ServerId server,
                                     ServerId excluded) {
  const auto& voters = membership.voters();
  return std::count_if(voters.begin(), std::ranges::find(voters, to_underlying(server)),
                       [&](std::uint32_t id) { return ServerId{id} != excluded; });
}

}  // namespace

// The log may list an earlier replica of this server as a voter.
bool Node::is_current_voter() const {
  const proto::Membership& membership = log_.get_membership();
  return is_voter(membership, id_) && protocol::get_replica_id(membership, id_) == replica_id_;
}

bool Node::can_campaign() const {
  return is_current_voter() && !is_recovering() &&
         log_.get_membership().recovery_term() == get_recovery_term();
}

void Node::set_yields_elections(bool yields_elections) {
  if (std::exchange(yields_elections_, yields_elections) != yields_elections) {
    election_ticks_ += get_yield_ticks();
  }
}

// Exceeds the longest wait of a voter that does not yield.
std::uint32_t Node::get_yield_ticks() const {
  return yields_elections_ ? 2 * options_.election_timeout_ticks : 0;
}

void Node::suspect_peer(ServerId peer) {
  if (is_leader() || get_leader() != peer) return;
  become_follower(std::nullopt);
  election_ticks_ =
      kCampaignSpacingTicks * count_preceding_voters(log_.get_membership(), id_, peer) +
      get_yield_ticks();
  if (election_ticks_ == 0) campaign();
}

void Node::wait_for_other_election() {
  election_ticks_ = options_.election_timeout_ticks + random_() % options_.election_timeout_ticks +
                    get_yield_ticks();
}

void Node::schedule_election_retry() {
  const std::uint32_t range = 1U << std::min(election_attempt_count_++, kMaxRetryDoublings);
  election_ticks_ = 1 + random_() % range;
}

void Node::tick_election() {
  // An election cannot finish before this node's vote is durable, however slow the disk is.
  if (outbox_.get_durable_write() < vote_write_) return;
  if (election_ticks_ > 1) {
    --election_ticks_;
  } else {
    campaign();
  }
}

void Node::campaign() {
  if (get_leader() || !can_campaign()) return;
  if (!std::holds_alternative<Candidate>(role_)) role_ = Candidate{};
  schedule_election_retry();
  request_votes(/*is_pre_vote=*/true);
  proto::VoteResponse own_pre_vote;
  own_pre_vote.set_is_pre_vote(true);
  own_pre_vote.set_is_granted(true);
  handle_vote_response(id_, own_pre_vote);
}

void Node::start_election() {
  set_hard_state({.term = get_term() + 1, .vote = id_});
  role_ = Candidate{.votes = ServerList{}};
  schedule_election_retry();
  request_votes(/*is_pre_vote=*/false);
  proto::RaftMessage own_vote;
  own_vote.mutable_vote_response()->set_is_granted(true);
  send_when_durable(id_, std::move(own_vote));
}

// The pre-vote is repeated in the new term, because a recovery relies on every term with a vote
// following one that a majority has stored.
void Node::skip_to_term_floor() {
  may_have_lost_terms_ = false;
  set_hard_state({.term = term_floor_, .vote = id_});
  role_ = Candidate{};
  campaign();
}

void Node::request_votes(bool is_pre_vote) {
  proto::RaftMessage message;
  proto::VoteRequest& request = *message.mutable_vote_request();
  request.set_is_pre_vote(is_pre_vote);
  request.set_last_index(log_.get_last_index());
  request.set_last_term(log_.get_last_term());
  // Unreachable voters are asked too: if they hear this node, they learn that it does not lead.
  // Learners get the pre-vote for the same reason, and their answers do not count.
  for (const ServerId member : get_members(log_.get_membership())) {
    if (member == id_) continue;
    if (is_pre_vote) {
      send(member, message);
    } else if (is_voter(log_.get_membership(), member)) {
      send_when_durable(member, message);
    }
  }
}

void Node::handle_vote_request(ServerId sender, const proto::VoteRequest& request) {
  // A leader that stepped down campaigns until it finds a successor, so this request is how the
  // followers of an idle group learn of it.
  suspect_peer(sender);
  if (Progress* progress = find_mutable_progress(sender)) progress->commit_index.reset();

  const bool is_log_current = LogEnd(request.last_term(), request.last_index()) >=
                              std::max(get_log_end(), required_log_end_.value_or(LogEnd()));
  const bool is_vote_free = request.is_pre_vote() || hard_state_.vote.value_or(sender) == sender;
  if (get_leader() || !is_log_current || !is_vote_free) return;

  if (!request.is_pre_vote()) {
    set_hard_state({.term = get_term(), .vote = sender});
    become_follower(std::nullopt);
    wait_for_other_election();
  }
  proto::RaftMessage message;
  message.mutable_vote_response()->set_is_pre_vote(request.is_pre_vote());
  message.mutable_vote_response()->set_is_granted(true);
  // A pre-vote waits too, so that it cannot overtake this node's vote for the same candidate.
  send_when_durable(sender, std::move(message));
}

void Node::handle_vote_response(ServerId sender, const proto::VoteResponse& response) {
  auto* candidate = std::get_if<Candidate>(&role_);
  if (candidate == nullptr || !response.is_granted()) return;
  if (!response.is_pre_vote() && !candidate->votes) return;

  ServerList& supporters = response.is_pre_vote() ? candidate->pre_votes : *candidate->votes;
  const auto is_supporter = [&](ServerId voter) {
    return absl::c_linear_search(supporters, voter);
  };
  if (!is_supporter(sender)) supporters.push_back(sender);
  const bool relies_on_pre_votes =
      !response.is_pre_vote() && is_planted(PlantedBug::kPreVoteCountsAsVote);
  if (!has_majority(log_.get_membership(), is_supporter) && !relies_on_pre_votes) return;
  if (!response.is_pre_vote()) {
    become_leader();
  } else if (may_have_lost_terms_ && get_term() < term_floor_) {
    skip_to_term_floor();
  } else {
    start_election();
  }
}

}  // namespace tetherfs::raft
