# H812: a tenant is full at three fifths of its quota

**Open, and no cure has been tried.** An independent test of the real programs, by a model, found it.

On 20 racks, a tenant with one session of critical blocks was refused at 59% of its quota, while eight nodes held nothing. Each node enforces an equal share. One extent uses up twelve shares before it rolls, and the next needs nine racks with room.

`test_a_tenant_can_use_most_of_its_quota_on_twenty_racks` shows it.
