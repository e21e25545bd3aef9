"""The faults. Each heals before it returns, and those of different lanes overlap."""

import collections
import contextlib
import itertools
import re
import time

from backups import Backup, record_time
from cluster import larch, wait_for
from counters import Rise
from damage import damage_a_file, is_whole_or_gone, rot_tables
from testbed import Node

LANES = {
    "servers": ["crash", "stop", "freeze", "crash_all", "power_loss", "power_loss_all", "slow_disk",
                "old_disk",
                "empty_disk", "amnesia", "zombie_leader", "hide_leader", "transfer", "replace_member",
                "wrong_clock"],
    "network": ["isolate", "split", "cut_links", "cut_agent", "reset_connections", "flip_bits"],
    "clients": ["crash_agent", "stop_agent", "freeze_agent", "crash_client", "freeze_client",
                "freeze_client_long"],
    "extras": ["bounce", "flood", "backup"],
}
# Of the servers' lane, in rounds with the servers far apart. Each is drawn three times as often as another.
ESCROW_FAULTS = ["strand_leader", "strand_in_blackout", "strand_with_agent"]
KEEPER_FAULTS = ["slow_keeper"]  # Of that lane and those rounds too.
CROWD_FAULTS = ["cut_agent_5s", "cut_agent_15s"]  # Of the network's lane, beside a crowd.
# Of the servers' lane, and only by name.
MACHINE_FAULTS = ["disk_errors", "damage", "rot", "clone", "revoke"]
LINK_FAULTS = ["thin_agent_link", "thin_server_links"]  # Of that lane, and only by name.
SITE_FAULTS = ["lose_site", "strand_arbiter", "move_site"]  # Likewise, and with a layout of several sites.
SITE_LINK_FAULTS = ["split_sites"]  # Likewise, in the network's lane.
PAUSES = ["pause_server", "pause_agent"]  # Only by name too, since every reading of a clock then costs more.
SPACE_FAULTS = ["nearly_full"]  # A lane of its own, drawn only by name, since the loads can't bear refusals.
SURVIVED_OUTAGE = 7  # Seconds.


def lanes_of(far, crowded):
    servers = LANES["servers"] + far * (3 * ESCROW_FAULTS + KEEPER_FAULTS) + MACHINE_FAULTS + ["pause_server"]
    return {**LANES, "servers": servers + SITE_FAULTS, "clients": LANES["clients"] + ["pause_agent"],
            "network": LANES["network"] + crowded * CROWD_FAULTS + LINK_FAULTS + SITE_LINK_FAULTS,
            "space": SPACE_FAULTS}


def between(ones, others):
    return [(one.address, other.address) for one, other in itertools.product(ones, others)]


def both_ways(ones, others):
    return between(ones, others) + between(others, ones)


class Nemesis:
    """Runs one lane. The first agent is spared, so that its clients have no excuse."""

    backups_kept = 3

    def __init__(self, testbed, recorders, random, journal):
        self.bed = testbed
        self.recorders = recorders
        self.random = random
        self.counts = collections.Counter()
        self.backups = []
        self._journal = journal
        self._name = None

    def run(self, names, deadline):
        while time.monotonic() < deadline:
            self._sleep(0.2, 3)
            self._name = self.random.choice(names)
            getattr(self, self._name)()
            self.counts[self._name] += 1

    @contextlib.contextmanager
    def _noted(self, *details, agent=None):
        """Naming an agent excuses the expiry of its clients' sessions."""
        start = time.time()
        try:
            yield
        finally:
            with self._journal.open("a") as journal:
                print(f"fault {start:.6f} {time.time():.6f}", agent.socket if agent else "-", self._name,
                      *details,
                      file=journal)

    def _sleep(self, least, most):
        time.sleep(self.random.uniform(least, most))

    def _a_while(self):
        """Mostly short, sometimes most of a lease, and sometimes more than one."""
        self._sleep(*self.random.choices([(0.05, 0.7), (0.7, 3), (4, 6.5), (10, 13)], [3, 3, 2, 1])[0])

    def _server(self):
        return self.bed.leader() if self.random.random() < 0.6 else self.random.choice(self.bed.servers)

    def _others(self, *servers):
        others = [server for server in self.bed.servers if server not in servers]
        return self.random.sample(others, len(others))

    def _minority(self):
        """While a member is replaced there is one server too many, and half could be a majority of voters."""
        first = self._server()
        return [first, *self._others(first)[:self.random.randrange((len(self.bed.servers) - 1) // 2)]]

    def _agent(self):
        return self.random.choice(self.bed.agents[1:])

    @contextlib.contextmanager
    def _down(self, processes, clean=False):
        for process in processes:
            if not clean:
                process.pause()  # So that they all fail at one instant.
        for process in processes:
            process.stop() if clean else process.kill()
        yield
        for process in processes:
            process.start()

    def _restart(self, processes, clean=False, agent=None):
        with self._noted(processes, agent=agent), self._down(processes, clean):
            self._a_while()

    def _freeze(self, processes, agent=None, seconds=None):
        with self._noted(processes, agent=agent):
            for process in processes:
                process.pause()
            time.sleep(seconds) if seconds else self._a_while()
            for process in processes:
                process.resume()

    def _pause_guest(self, processes, agent=None):
        """Only its wall clock shows the pause."""
        with self._noted(processes, agent=agent):
            with processes[0].guest.paused(processes, wall_clock_stops=False):
                self._a_while()
            for process in self.random.sample(processes, len(processes)):
                process.resume()

    def _cut(self, pairs, agent=None):
        with self._noted(pairs, agent=agent), self.bed.proxies.cut(pairs):
            self._a_while()

    def _cut_off(self, ones, others, agent=None):
        self._cut(self.random.choice([both_ways(ones, others), both_ways(ones, others), between(ones, others),
                                      between(others, ones)]), agent)

    def _cut_power(self, servers):
        with self._noted(servers):
            for server in servers:
                server.set_sync_time(self.random.uniform(0.005, 0.1))  # More is then caught unsynced.
            self._sleep(0.2, 0.5)
            with self._down(servers):
                self._lose_power(servers)
                self._sleep(0, 1)
        self.bed.await_sound()

    def _lose_power(self, servers):
        for server in servers:
            self.counts["writes_unsynced"] += server.lose_unsynced(self.random)
            server.forget_boot()
            server.set_sync_time(0.0005)

    def _leader_in_escrow(self):
        """Or after 3 s any leader, since the other lanes may keep escrow closed."""
        rise, deadline = Rise("receipts"), time.monotonic() + 3
        while not rise.note(self.bed.status())["receipts"] and time.monotonic() < deadline:
            time.sleep(0.05)
        return self.bed.leader()

    def _keepers(self):
        """The servers that take deposits in the next tenth of a second."""
        def deposits():
            return {server["id"]: server["counters"].get("deposits_total", 0)
                    for server in self.bed.status()["servers"] if server["counters"]}
        before = deposits()
        time.sleep(0.1)
        risen = [number for number, total in deposits().items() if total > before.get(number, total)]
        return [server for server in self.bed.servers if server.id in risen]

    def _swap_disk(self, server, old):
        server.swap_disk(old)
        if self.random.random() < 0.5:
            server.forget_boot()

    def _copy_disk(self, server):
        with self._noted("copying", server), self._down([server]):
            server.copy_disk()
        self.bed.await_sound()
        self._sleep(0.2, 2)

    def _lose_disk(self, server, old):
        with self._noted(server), self._down([server]):
            self._swap_disk(server, old)
        self.bed.await_sound()

    def crash(self):
        self._restart(self._minority())

    def stop(self):
        self._restart([self._server()], clean=True)

    def freeze(self):
        self._freeze(self._minority())

    def crash_all(self):
        self._restart(self.bed.servers)

    def power_loss(self):
        self._cut_power(self._minority())

    def power_loss_all(self):
        self._cut_power(self.bed.servers)

    def slow_disk(self):
        server = self._server()
        with self._noted(server):
            server.set_sync_time(self.random.choice([0.02, 0.3, 3]))
            self._a_while()
            server.set_sync_time(0.0005)

    def nearly_full(self):
        servers = self.random.sample(self.bed.servers, len(self.bed.servers) - self.random.randrange(2))
        with self._noted(servers):
            for server in servers:
                server.set_nearly_full(True)
            self._sleep(0.5, 3)
            for server in servers:
                server.set_nearly_full(False)

    def disk_errors(self):
        """After a restart the store's cache is cold, so that answers need reads."""
        server, call = self._server(), self.random.choice(["read", "write", "sync"])
        with self._noted(server, call), self._nursing(server):
            if call == "read":
                server.bounce()
                self._sleep(0, 1)
                self.bed.admin("member", "transfer", server.id, "--timeout", 1, check=False)
            with server.failing(call, self.random.choice([1, 10, 100])):
                self._keep_restarting(server)

    def damage(self):
        """To a running server's files. The restart and the `verify` leave none of it to be found later."""
        server = self._server()
        with self._nursing(server):
            with self._noted(server, damage_a_file(server.data, self.random)):
                self._keep_restarting(server)
                with self._down([server], clean=self.random.random() < 0.5):
                    pass
                self._keep_restarting(server)
            wait_for(lambda: self.bed.await_sound() or self.bed.admin("verify", check=False).returncode == 0,
                     180, "the replicas to agree")

    def rot(self):
        """In every table of every server at once. None may stop or need a copy, and nobody helps."""
        for server in self.bed.servers:  # So that each has tables.
            self.bed.admin("backup", self.bed.folder / "flushes", "--server", server.id, "--keep", 1,
                           check=False)
        with self._noted():
            wholes = {path: whole for server in self.bed.servers
                      for path, whole in rot_tables(server.data, self.random).items()}
            self._server().bounce()  # Its cache is then cold, so that answers need reads.
            wait_for(lambda: self.bed.check_alive() or all(map(is_whole_or_gone, wholes, wholes.values())),
                     what="the tables to be mended")
        self.bed.await_sound()
        assert all(path.parent.exists() for path in wholes), "a store was replaced"
        self.counts["tables_rotted"] += len(wholes)

    @contextlib.contextmanager
    def _nursing(self, server):
        before = server.disk_stops
        with server.with_bad_disk():
            yield
            time.sleep(0.5)  # For a server that has just met an error to exit.
            self.bed.await_sound()
        self.counts[f"stops_for_{self._name}"] += server.disk_stops - before

    def _keep_restarting(self, server):
        for _ in range(self.random.randint(1, 8)):
            time.sleep(0.25)
            server.check_alive()

    def clone(self):
        """It starts first, and so is for a while the only process with that id."""
        server = self._server()
        with self._noted(server), contextlib.ExitStack() as cleanup:
            with self._down([server]):
                cleanup.callback(self.bed.clone(server).start().discard)
                self._sleep(0, 3)
            self._a_while()

    def revoke(self):
        """Its client goes on trying to write until the run ends, through all the later faults."""
        agent = self.bed.add_outcast()
        with self._noted(agent):
            wait_for(lambda: larch("get", "^RigRevoked", "--default", "", "--agent", agent.socket,
                                   check=False).returncode == 0, 120, f"{agent} to serve")
            wait_for(lambda: self.bed.admin("revoke", agent, check=False).returncode == 0, 120, "to revoke")
        words = [self.bed.program, "set", "^RigRevoked", agent, "--agent", agent.socket, "--timeout", 86400]
        self.bed.outcasts.append(Node(f"{agent}-client", words, self.bed.folder).start())

    def pause_server(self):
        self._pause_guest([self._server()])
        self.bed.await_sound()

    def old_disk(self):
        server = self._server()
        self._copy_disk(server)
        self._lose_disk(server, old=True)

    def empty_disk(self):
        self._lose_disk(self._server(), old=False)

    def amnesia(self):
        """A bare majority commits, and then is all down but for one that forgot and those that never knew."""
        forgetful = self.random.choice(self._others(self.bed.leader()))
        self._copy_disk(forgetful)
        behind = self._others(self.bed.leader(), forgetful)[:len(self.bed.servers) // 2]
        knowing = self._others(forgetful, *behind)
        with self._noted(forgetful, "behind", behind), contextlib.ExitStack() as stack:
            with self.bed.proxies.cut(both_ways(behind, [forgetful, *knowing])):
                self._sleep(0.5, 1.5)
                with self._down([forgetful]):
                    stack.enter_context(self._down(knowing))
                    self._swap_disk(forgetful, old=True)
                self.bed.proxies.reset_connections()
            self._sleep(2.5, 4)
        self.bed.await_sound()

    def zombie_leader(self):
        """The leader sleeps through an election, and wakes to an agent and its followers' old answers."""
        leader, agent = self.bed.leader(), self._agent()
        followers = self._others(leader)
        with self._noted(leader, agent, agent=agent), self.bed.proxies.cut(both_ways([agent], followers)):
            with self.bed.proxies.cut(between(followers, [leader])):
                time.sleep(0.1)
                leader.pause()
            time.sleep(0.05)
            with self.bed.proxies.cut(both_ways([leader], followers)):
                self._sleep(0.7, 1.5)
                leader.resume()
                self._sleep(0.5, 1)

    def hide_leader(self):
        """The agents have to go through followers, for longer than a lease."""
        leader = self.bed.leader()
        with self._noted(leader), self.bed.proxies.cut(both_ways([leader], self.bed.agents)):
            self._sleep(11, 12)

    def strand_leader(self):
        """Agents get the leader's receipts, and its followers no entries. Then its power or its disk goes."""
        leader = self._leader_in_escrow()
        followers = self._others(leader)
        victims = [leader, *followers[:self.random.randrange(len(followers) // 2)]]
        with self._noted(victims), self.bed.proxies.cut(both_ways([leader], followers)):
            self._sleep(0.02, 0.3)
            with self._down(victims):
                self._lose_power(victims)
                for victim in victims:
                    if self.random.random() < 0.5:
                        victim.swap_disk(old=False)
                self._sleep(1, 2)  # The entries that were held back arrive after an election.
        self.bed.await_sound()

    def strand_in_blackout(self):
        """The same, but all lose power and the leader its disk, so only what keepers have synced is left."""
        leader = self._leader_in_escrow()
        followers = self._others(leader)
        sync_time = self.random.choice([self.random.uniform(0.005, 0.1), 1])  # The longer never ends in time.
        with self._noted(leader), contextlib.ExitStack() as outage:
            with self.bed.proxies.cut(both_ways([leader], followers)):
                for follower in followers:
                    follower.set_sync_time(sync_time)
                self._sleep(0.05, 0.25)
                outage.enter_context(self._down(self.bed.servers))
            self._lose_power(self.bed.servers)
            leader.swap_disk(old=False)
        self.bed.await_sound()

    def strand_with_agent(self):
        """One agent keeps its cache with the old leader, which hears nothing of what the others deposit."""
        leader, agent = self._leader_in_escrow(), self._agent()
        rest = self._others(leader) + [other for other in self.bed.agents if other is not agent]
        with self._noted(leader, agent, agent=agent), self.bed.proxies.cut(both_ways([leader, agent], rest)):
            self._sleep(1, 1.5)

    def slow_keeper(self):
        """Its disk is slow until another follower has taken its place. Half the time the leader then goes."""
        leader = self._leader_in_escrow()
        first = self._keepers()
        slow = self.random.choice(first or self._others(leader))
        with self._noted(slow):
            slow.set_sync_time(self.random.uniform(0.02, 0.1))
            deadline = time.monotonic() + 5
            while first and time.monotonic() < deadline:
                keepers = self._keepers()
                if set(keepers) - set(first) and slow not in keepers:
                    self.counts["keepers_replaced"] += self.bed.leader() is leader
                    break
            if self.random.random() < 0.5:
                self.strand_leader()
            slow.set_sync_time(0.0005)

    def wrong_clock(self):
        """By its wall clock every certificate is early, or has expired. Only new connections look."""
        server, days = self._server(), self.random.choice([-2, 36500])
        with self._noted(server, days, "days"):
            server.set_wall_clock(days)
            self.bed.proxies.reset_connections()
            self._a_while()
            server.set_wall_clock(0)

    def transfer(self):
        with self._noted():
            self.bed.admin("member", "transfer", "--timeout", 5, check=False)  # A partition may prevent it.

    def replace_member(self):
        old, dead = self._server(), self.random.random() < 0.5
        with self._noted(old, "dead" if dead else "alive"):
            new = self.bed.add_server(old.role, old.site)
            if dead:
                old.kill()
            words = ("member", "replace", old.id, new.id, "--timeout", 30)
            wait_for(lambda: self.bed.admin(*words, check=False).returncode == 0, 120, f"{words}")
            self.bed.drop_server(old)
        self.bed.await_sound()

    def _lose_site(self, site):
        """If `larch status` says that the cluster would go on, it must."""
        self.bed.await_sound()
        goes_on = f"If site {site} is lost, the cluster goes on." in self.bed.status()["outlook"]
        with self._down(self.bed.servers_at(site)):
            self._lose_power(self.bed.servers_at(site))
            if goes_on:
                self._write_without(site)
            self._sleep(0, 3)

    def _write_without(self, site):
        larch("incr", "^RigSites", "--agent", self.bed.agents[0].socket, "--timeout", 100)
        self.counts[f"served_without_{site}"] += 1

    def lose_site(self):
        site = self._server().site
        with self._noted(site):
            self._lose_site(site)
        self.bed.await_sound()

    def strand_arbiter(self):
        """The main site commits with the arbiter alone, and is then lost."""
        main, standby = self.bed.servers_at("main"), self.bed.servers_at("standby")
        self.bed.await_sound()
        self.bed.admin("member", "transfer", main[0].id, "--timeout", 5, check=False)
        with self._noted(), self.bed.proxies.cut(both_ways(main, standby)):
            self._sleep(0.5, 2)
            with self._down(main):
                self._lose_power(main)
                self._write_without("main")
        self.bed.await_sound()

    def move_site(self):
        """The other lanes may prevent it, or strike in the middle."""
        site = "main" if self.bed.leader().site == "standby" else "standby"
        with self._noted(site):
            done = self.bed.admin("site", "prefer", site, "--timeout", 5, check=False)
        self.counts["moves_done"] += done.returncode == 0

    def split_sites(self):
        """A third site may still reach both."""
        sites = sorted({server.site for server in self.bed.servers})
        one, *others = self.random.sample(sites, self.random.randint(2, len(sites)))
        self._cut_off(self.bed.servers_at(one), sum(map(self.bed.servers_at, others), []))

    def isolate(self):
        server = self._server()
        self._cut_off([server], self._others(server) + self.random.choice([[], self.bed.agents]))

    def split(self):
        minority, agent = self._minority(), self._agent()
        self._cut_off([*minority, agent],
                      self._others(*minority) + [other for other in self.bed.agents if other is not agent],
                      agent)

    def cut_links(self):
        links = between(self.bed.servers, self.bed.servers)
        self._cut([link for link in links if link[0] != link[1] and self.random.random() < 0.3])

    def cut_agent(self):
        agent = self._agent()
        self._cut_off([agent], self.bed.servers, agent)

    def cut_agent_5s(self):
        self._cut_agent_for(5)

    def cut_agent_15s(self):
        self._cut_agent_for(15)

    def _cut_agent_for(self, seconds):
        agent = self._agent()
        with self._noted(agent=agent), self.bed.proxies.cut(both_ways([agent], self.bed.servers)):
            time.sleep(seconds)

    def thin_agent_link(self):
        """Small messages then pass the pieces of large ones."""
        agent = self._agent()
        self._thin(both_ways([agent], self.bed.servers), self.random.choice([1, 5]), agent)

    def thin_server_links(self):
        server = self._server()
        self._thin(both_ways([server], self._others(server)), 10)

    def _thin(self, pairs, megabits, agent=None):
        with self._noted(pairs, megabits, "Mbit/s", agent=agent), self.bed.proxies.thin(pairs, megabits):
            self._sleep(2, 6)

    def reset_connections(self):
        with self._noted():
            for _ in range(self.random.randint(1, 5)):
                self.bed.proxies.reset_connections()
                self._sleep(0, 0.2)

    def flip_bits(self):
        with self._noted(), self.bed.proxies.damage(self.random, self.random.choice([0.01, 0.1])) as flipped:
            self._sleep(0.1, 1)
        self.counts["bits_flipped"] += len(flipped)

    def crash_agent(self):
        agent = self._agent()
        self._restart([agent], agent=agent)

    def stop_agent(self):
        agent = self._agent()
        self._restart([agent], clean=True, agent=agent)

    def freeze_agent(self):
        agent = self._agent()
        self._freeze([agent], agent)

    def pause_agent(self):
        agent = self._agent()
        self._pause_guest([agent, *(each for each in self.recorders if each.guest is agent.guest)], agent)

    def crash_client(self):
        recorder = self.random.choice(self.recorders)
        with self._noted(recorder), self._down([recorder]):
            pass

    def _client_to_freeze(self):
        return self.random.choice(self.recorders)

    def freeze_client(self):
        self._freeze([self._client_to_freeze()])

    def freeze_client_long(self):
        """For so long that its sessions must expire meanwhile."""
        self._freeze([self._client_to_freeze()], seconds=17)

    def bounce(self):
        """Lands amid the other faults, and the recovery from them."""
        self._sleep(0, 6)
        server = self.random.choice(self.bed.servers)
        with self._noted(server):
            server.bounce()

    def flood(self):
        """Writes enough, in time, to have the stores flushed, the logs cut and lagging servers sent files."""
        values = (self.random.randbytes(500).hex() * 500 for _ in range(60))
        lines = "".join(f'^Flood({number})="{value}"\n' for number, value in enumerate(values))
        with self._noted():
            larch("load", "--agent", self.bed.agents[0].socket, "--timeout", 120, "-",
                  input=f"Flood\nZWR\n{lines}")

    def backup(self):
        """The other faults may make it fail, but one that succeeds must be whole and fresh."""
        began = record_time()
        with self._noted():
            done = self.bed.admin("backup", self.bed.archive, "--keep", self.backups_kept, check=False)
        if done.returncode == 0:
            self.backups.append(Backup(re.search(r"backup (\d+):", done.stdout)[1], began))
            del self.backups[:-self.backups_kept]
