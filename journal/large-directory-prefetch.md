# Prefetching in a directory of a million entries

## The problem

Above 65,536 entries, `ls -l` took 1.1 to 2.1 requests per entry instead of 0.02. The client cannot cache such a listing, and a prefetch granted attributes but no names. So each lookup missed, also right after its window was fetched.

GNU `rm -r` has a second problem. It reads 100,000 entries at a time and sorts them by inode number, so a window that starts at the missed name mostly overlaps earlier ones. The policy took those misses for a useless prefetch, and stopped.

## The change

- A prefetch in a directory of several pages also grants its names.
- Windows are fixed ranges of cookies, with 256 entries on average. Each is fetched once in any order of visits, as long as the cache holds the range in use.

One mount with the directory cache, on a host with a load of over 150. The runs on a million entries were ended after 50 s, and include the listing.

| Entries | `ls -l`: entries/s, requests per entry | `rm -r`, with the removal itself |
| --- | --- | --- |
| 10,000 | 5,118, 0.006 | 1,494, 1.005 |
| 1,000,000 | 4,746, 0.008 | 1,236, 1.013 |

Complete runs took 0.007 requests per entry for `ls -l` of 150,000, and 1.012 for `rm -r` of 80,000.
